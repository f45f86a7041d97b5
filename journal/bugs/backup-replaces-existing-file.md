# A backup replaced a file that appeared meanwhile

**Symptom.** Found by a model testing backups. Two overlapping backups with one path both succeeded, and the later one destroyed the other.

**Cause.** The path was checked only at the start, and `os.Rename` replaces its target.

**Fix.** The file gets its name by a hard link, which fails if the name exists. Without hard links, an exclusive creation claims the name before the
rename.

**Test.** `TestBackupKeepsAFileThatAppearsMeanwhile`.
