package archive

import (
	"regexp"
	"strings"
	"testing"
	"time"
)

func readOneRow(c Columns, text string) (last string, _ error) {
	for r, err := range c.rows([]File{{Name: "f", Reader: strings.NewReader(text)}}) {
		if err != nil {
			return "", err
		}
		last = r.text
	}
	return last, nil
}

const laterHeadings, plainRow = ",resource_id,relation,subject_type,subject_id", "doc,a,viewer,user,ana"

func TestAHeadingMayHaveLineBreaks(t *testing.T) {
	for _, text := range []string{
		"\"Resource\ntype\"" + laterHeadings + "\n" + plainRow + "\n",
		"resource_type" + laterHeadings + ",\"Approved\r\nby\"\r\n" + plainRow + ",bo\r\n",
		"Grants\n\"Resource\n\ntype\"" + laterHeadings + ",\"Approved\nby\"\n" + plainRow + ",bo\n",
		"\t\"Resource\ntype\"" + strings.ReplaceAll(laterHeadings+"\n0,"+plainRow+"\n", ",", "\t"),
		"\"Grants\nresource_type" + laterHeadings + "\n" + plainRow + "\n",
	} {
		if got, err := readOneRow(Columns{Ignored: []string{"Approved by"}}, text); got != "doc:a#viewer@user:ana" {
			t.Errorf("%q gave %q, %v", text, got, err)
		}
	}
}

func TestTheAdvisedColumnsCanBeTypedAndAreThenIgnored(t *testing.T) {
	advice := regexp.MustCompile(`--ignore-columns "([\pL\d ,_-]+)";`)
	for _, heading := range []string{`"Notes, misc"`, "Gepr\xfcft", "Geprüft", "Cost in $US", "\"Approved\nby\"", strings.Repeat("long ", 60)} {
		text := "resource_type" + laterHeadings + "," + heading + "\n" + plainRow + ",x\n"
		_, err := readOneRow(Columns{}, text)
		if err == nil || !advice.MatchString(err.Error()) {
			t.Errorf("%q gave %v", heading, err)
			continue
		}
		if _, err := readOneRow(Columns{Ignored: strings.Split(advice.FindStringSubmatch(err.Error())[1], ",")}, text); err != nil {
			t.Errorf("with the advice followed, %q gave %v", heading, err)
		}
	}
}

func TestAZoneMovesNoExpiryPastTheLastYear(t *testing.T) {
	text := "resource_type" + laterHeadings + ",expiry\n" + plainRow + ",9999-12-31 23:59:59\n"
	got, err := readOneRow(Columns{Zone: time.FixedZone("", -5*3600)}, text)
	if !strings.HasSuffix(got, "[expiration:9999-12-31T23:59:59.999999Z]") {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestANumberWithADecimalCommaIsBlamedOnTheSpreadsheet(t *testing.T) {
	text := "resource_type" + laterHeadings + "\ndoc,a,viewer,user,\"1,23457E+11\"\n"
	if _, err := readOneRow(Columns{}, text); err == nil || !strings.Contains(err.Error(), "spreadsheet") {
		t.Errorf("got %v", err)
	}
}

func TestAStrayQuoteInAHeaderHidesNoRow(t *testing.T) {
	const heading = "note\ndoc,a,banned,user,bo,x\ndoc,b,banned,user,bo,5"
	text := "resource_type" + laterHeadings + `,"` + heading + "\"\n" + plainRow + ",y\n"
	if got, err := readOneRow(Columns{Ignored: []string{heading}}, text); err == nil {
		t.Errorf("the file was read, and ends with %s", got)
	}
}
