# A node that missed its new pair kept accepting a stolen key

**Found by** a model's independent test of the operator's tools.

**Symptom.** A node that got the final `ca.crt` of a rotation, but not its new certificate and key, went on answering the
revoked client key without a time limit.

**Cause.** `CredentialStore` loaded the three files together or not at all, and the old pair fails against the new authority.

**Fix.** If the pair is unusable for any reason, the store keeps the loaded pair and still adopts a valid `ca.crt`.

**Cost.** None for a correct rotation. Such a node was already refused by its peers. A `ca.crt` of another cluster that is
installed by mistake now cuts the process off until the right one is back.

**Test.** `test_node_that_missed_its_new_pair_refuses_the_old_keys` in `test_key_rotation.py`.
