package status

import (
	"slices"
	"time"

	"quillhouse.example/pemba/internal/platform/meter"
)

// The alert PembaBackupBehind fires at lateBackupAge for a backup that has stopped, and for one that stays past trailingBackupAge.
const trailingBackupAge, lateBackupAge = time.Minute, 3 * time.Minute

func warnOfBackup(r *Report) []string {
	if ages := r.backupAges(); len(ages) == 0 || slices.Min(ages) <= trailingBackupAge || slices.Min(ages) >= lateBackupAge {
		return nil
	}
	return []string{"The continuous backup is over a minute behind."}
}

func diagnoseBackup(r *Report) []string {
	if ages := r.backupAges(); len(ages) == 0 || slices.Min(ages) < lateBackupAge {
		return nil
	}
	var knowing []Node
	for _, region := range r.Regions {
		knowing = append(knowing, slices.DeleteFunc(slices.Clone(region.Nodes), func(n Node) bool { return n.BackupAge() == 0 })...)
	}
	return []string{"The continuous backup is over 3 minutes behind, so a restore would lose every later write. See whether `pemba backup --follow` runs, and what it logs. " +
		"If you have ended it for good, restart the nodes that know of it: " + listNodes(knowing) + ". Within a day, first delete the file " + meter.BackupFile + " in their directories."}
}
