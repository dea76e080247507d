# A rotation that revoked nothing reported success

**Found by** a model's independent test of the operator's tools, as a lead.

**Symptom.** If the first step of a rotation was skipped, `--remove-old-authorities` printed that it had removed them, and a
stolen key stayed valid.

**Cause.** It only checked that all certificates are from the authority of `ca.key`.

**Fix.** It fails if `ca.crt` has one authority.

**Cost.** Repeating the last step exits with 1.

**Test.** `test_key_rotation.py::test_rotation_without_a_new_authority_fails`.
