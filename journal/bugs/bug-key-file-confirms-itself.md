# One key file could confirm its own commands

**Found by** a model that read the code. Its claim, that `init` writes all dispatchers into one file, was wrong: b7aab04 writes one file each.

**Cause.** `keys issue` wrote several dispatchers into one file, and a console offered to choose among them. Neither `init` nor the deployment steps
said to separate the files, and the manual's examples confirmed from one directory.

**Fix.** A file with several dispatchers works only as the lowest one. Refusing it would refuse an emergency stop after the upgrade.
`init` and the manual send each file to a different person. `dev` keeps all files in one directory, so that one person can try every command.

**Not changed.** A console that is given several files can use each. A check for neighbouring files would stop no thief, who can move them.

**Tests.** `a_key_file_of_two_dispatchers_stops_trains_but_cannot_confirm_itself` and `init_sends_each_dispatcher_a_separate_key_file` in `crates/cli/tests`.

**No fix for two files.** Replicas see only two valid keys, whoever holds them. A console that refused a second dispatcher's file would stop nobody, since a second process or machine sends the same bytes.
Writing the files to separate directories changes nothing for the person who runs `init`, and who can issue any key. Expected failure: `a_console_with_the_key_files_of_two_dispatchers_does_not_confirm_its_own_command`.
