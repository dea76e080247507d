# The former owner of a moved directory saw later names in it

**Found by** a model's independent test of permissions.

**Symptom.** Root moved Alice's directory into a private one and gave it to Bob. `firn undelete -r --list OLD_PATH` then
printed the names of Bob's subdirectories to her, in its errors.

**Cause.** The owner was checked against the record of the move, and the walk then listed the present directory by its FID.

**Fix.** `DeletedEntryReader` follows a move only for a caller who also owns the directory now. A removed directory has no
present owner, so a subdirectory that was removed after the move is followed only by its own owner.

That was not enough: a second test showed the same names to an owner who had kept the directory but could not reach it. A present
subdirectory of a moved directory that the caller cannot enter is now left out without an error.

**Cost.** One read of attributes for each move that a user other than root follows.

**Test.** `test_former_owner_learns_no_later_names` in `test_undelete_permissions.py`.
