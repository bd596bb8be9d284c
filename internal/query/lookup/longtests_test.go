package lookup

import (
	"testing"

	"quillhouse.example/pemba/internal/lab/longtest"
)

var longTests = longtest.Only(
	"TestALaterPageDownAChainWorksInProportionToItsLength",
	"TestALookupDownAChainWorksInProportionToItsLength",
	"TestBindingsAgreeWithTheReferenceOnEveryPath",
	"TestChecksThatEndAtWhatAWalkKnowsAgreeWithTheReference",
	"TestHurriedLookupsAgreeWithTheReference",
	"TestPagesFollowChangingData",
	"TestPagesJoinUpOnAnyNode",
	"TestResourcesCostNoMoreThanTheirPageOrCheckingTheirType",
	"TestRetracedPagesAgreeWithTheReference",
	"TestSubjectsCostNoMoreThanCheckingAllThatAreNamed",
	"TestTangledLookupsAgreeWithTheReference",
)

func TestMain(m *testing.M)         { longTests.Run(m) }
func TestLongTestsRan(t *testing.T) { longTests.Report(t) }
