package main

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"quillhouse.example/pemba/internal/lab/must"
)

var (
	codeBlock   = regexp.MustCompile("(?s)```.*?```")
	heading     = regexp.MustCompile(`(?m)^#+ (.*)`)
	link        = regexp.MustCompile(`\]\(([^):#\s]*)#?([^):\s]*)\)`) // It leaves out URLs, which have a colon.
	punctuation = regexp.MustCompile(`[^\w -]`)
)

func TestTheManualsLinksLeadSomewhere(t *testing.T) {
	root := os.DirFS("../..")
	prose := func(page string) string {
		return codeBlock.ReplaceAllString(string(must.Get(fs.ReadFile(root, page))), "")
	}
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/*/*.md", "internal/*/*/README.md", "journal/README.md"} {
		for _, page := range must.Get(fs.Glob(root, pattern)) {
			for _, match := range link.FindAllStringSubmatch(prose(page), -1) {
				target, anchor := page, match[2]
				if match[1] != "" {
					target = path.Join(path.Dir(page), match[1])
				}
				if _, err := fs.Stat(root, target); err != nil {
					t.Errorf("%s links to %s, which does not exist", page, target)
				} else if anchor != "" && !slices.Contains(anchorsOf(prose(target)), anchor) {
					t.Errorf("%s links to #%s, which is no heading of %s", page, anchor, target)
				}
			}
		}
	}
}

// anchorsOf returns the anchors that GitHub gives to a page's headings.
func anchorsOf(page string) []string {
	var anchors []string
	for _, match := range heading.FindAllStringSubmatch(page, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func TestEachAlertLeadsToItsRunbook(t *testing.T) {
	root := os.DirFS("../..")
	var linked []string
	for _, rule := range strings.Split(string(must.Get(fs.ReadFile(root, "deploy/alerts.yaml"))), "- alert: ")[1:] {
		anchor := strings.ToLower(strings.Fields(rule)[0])
		if linked = append(linked, anchor); !strings.Contains(rule, "runbook: docs/runbooks.md#"+anchor+"\n") {
			t.Errorf("the alert %s does not name its runbook", anchor)
		}
	}
	if runbooks := anchorsOf(string(must.Get(fs.ReadFile(root, "docs/runbooks.md"))))[1:]; !slices.Equal(runbooks, linked) {
		t.Errorf("the alerts are %s, and the runbooks %s", linked, runbooks)
	}
}
