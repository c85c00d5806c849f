# A change of role ended a node whose program had been replaced

**Found by** a model tester. After a new package had replaced the program's file, a demoted node exited with `No such file or directory`. A supervisor would have started the new release, before the operator's roll.

**Cause.** The node began its successor by the path of its own file.

**Fix.** If that file is gone, it begins the program that it is running, by `/proc/self/exe`.

**Test.** `a_node_whose_program_has_been_replaced_takes_its_new_role`.

**Cost.** That process then has the short name `exe`, with its command line unchanged.
