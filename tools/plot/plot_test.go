package main

import (
	"encoding/json"
	"encoding/xml"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	benchreport "quillhouse.example/pemba/internal/lab/bench/report"
)

func writeReport(t *testing.T) string {
	m := benchreport.NewMeter(benchreport.Settings{Seconds: 3}, []string{"east", "west"})
	m.Answered(benchreport.Call{}, time.Millisecond, 100, 0)
	m.Failed(benchreport.Call{Due: time.Second, Region: 1}, "west-1", codes.Unavailable, 5000)
	m.Answered(benchreport.Call{Due: 2 * time.Second, Region: 1, Series: benchreport.Moved}, 3*time.Second, 100, 0)
	text, err := json.Marshal(benchreport.New(m.Measurement(0), nil))
	path := filepath.Join(t.TempDir(), "run.json")
	if err != nil || os.WriteFile(path, text, 0o600) != nil {
		t.Fatal("the report was not written: ", err)
	}
	return path
}

func TestPictures(t *testing.T) {
	for _, c := range []struct{ args, want []string }{
		{[]string{"seconds", writeReport(t), "1=a <cut>"}, []string{">west<", "a &lt;cut&gt;", ">10,000<", "sent to other regions"}},
		{[]string{"capacity", "Title", "100=700000=big", "10=100000"}, []string{">700,000<", ">70% of linear<", ">big<"}},
		{[]string{"capacity", "Title", "10=1000"}, []string{">100% of linear<"}},
	} {
		picture, err := draw(c.args)
		if err != nil || xml.Unmarshal([]byte(picture), new(struct{})) != nil || strings.Contains(picture, "NaN") || strings.Contains(picture, "Inf") {
			t.Fatalf("%v gave %s, %v", c.args, picture, err)
		}
		for _, want := range c.want {
			if !strings.Contains(picture, want) {
				t.Errorf("the picture of %v lacks %q", c.args, want)
			}
		}
	}
}

func TestBadArgumentsAreRefused(t *testing.T) {
	for _, args := range [][]string{
		nil, {"seconds", "plot_test.go"}, {"seconds", writeReport(t), "4=late"}, {"capacity", "Title", "10"}, {"capacity", "Title", "0=5"},
	} {
		if _, err := draw(args); err == nil {
			t.Errorf("%v was drawn", args)
		}
	}
}
