# The previous release refused a backup of its own data

A lead of the operations tester, a model. An operator who installs the new release and then takes the backup before the upgrade got an archive of version 2. Release 0.2.0 refuses that,
and the new `restore` migrates the directory, so neither led back to 0.2.0.

`backup` now writes version 1 if no directory has been migrated. Such an archive has no checksum of its names, so `restore` compares their two copies instead.
`BackupTest.writesVersion1ForDirectoryOfEarlierRelease` tests it.
