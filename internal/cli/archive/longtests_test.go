package archive

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/longtest"
)

var longTests = longtest.AllBut(
	"TestABackupRestoresIntoANewCluster",
	"TestACutFileNeverYieldsACutRow",
	"TestADryRunListsEveryBadRow",
	"TestAnEncryptedBackupShowsNothingAndNeedsItsKeys",
	"TestChecksNeverSeePartOfAnImport",
	"TestEveryBackupRestoresAsItWasSaved",
	"TestFilesAreReadAsPeopleSaveThem",
	"TestResumingAnImportThatSucceededUndoesNoRevocation",
	"TestTheHTTPExportImports",
)

func TestMain(m *testing.M)         { longTests.Run(m) }
func TestLongTestsRan(t *testing.T) { longTests.Report(t) }
