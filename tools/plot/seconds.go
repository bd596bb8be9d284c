package main

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
)

// report is the part of the benchmark's JSON that is drawn.
type report struct {
	Regions, Moved []row
}

type row struct {
	Region string
	Series []second
}

type second struct {
	Answered, Failed float64
	// P99 is nil if over 1% of the checks failed.
	P99 *float64 `json:"p99_ms"`
}

// panel is one figure of each second.
type panel struct {
	title string
	rows  []row
	// value returns false for a second that is off the scale: above it if it is a latency, and otherwise below.
	value   func(second) (float64, bool)
	latency bool
}

const (
	left, right  = 80.0, 840.0
	headerHeight = 66.0
	panelHeight  = 200.0
	targetMillis = 10
)

func drawSeconds(path string, marks []string) (string, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	var r report
	if err := json.Unmarshal(text, &r); err != nil || len(r.Regions) == 0 || len(r.Regions[0].Series) == 0 {
		return "", fmt.Errorf("%s is not a report with checks, as `pemba bench --json` writes", path)
	}
	var c canvas
	length := float64(len(r.Regions[0].Series))
	x := func(second float64) float64 { return left + (right-left)*second/length }
	colours := map[string]string{}
	for i, region := range r.Regions {
		colours[region.Region] = colour(i)
		c.text(point{left + 110*float64(i), 18}, bold+` fill="`+colour(i)+`"`, region.Region)
	}
	bottom := headerHeight
	for _, p := range r.panels() {
		p.draw(&c, bottom, x, colours)
		bottom += panelHeight
	}
	step := 1.0
	for i := 0; length/step > 12; i++ {
		step *= []float64{2, 2.5, 2}[i%3]
	}
	for at := 0.0; at <= length; at += step {
		c.text(point{x(at), bottom}, middle, number(at)+" s")
	}
	for i, mark := range marks {
		when, label, _ := strings.Cut(mark, "=")
		at, err := strconv.ParseFloat(when, 64)
		if err != nil || !(at >= 0 && at <= length) {
			return "", fmt.Errorf("the mark %q is not SECOND=LABEL, with a second from 0 to %.0f", mark, length)
		}
		top := 38 + 14*float64(i%2)
		c.line(dashed, point{x(at), top + 4}, point{x(at), bottom - 16})
		c.text(point{x(at), top}, middle, label)
	}
	return c.picture(right+30, bottom+12), nil
}

func (r *report) panels() []panel {
	panels := []panel{
		{"p99 of each second, ms", r.Regions, func(s second) (float64, bool) {
			if s.P99 == nil {
				return 0, false
			}
			return *s.P99, true
		}, true},
		{"Checks that failed in each second", r.Regions, func(s second) (float64, bool) { return s.Failed, s.Failed > 0 }, false},
	}
	if len(r.Moved) > 0 {
		sent := func(s second) (float64, bool) { return s.Answered + s.Failed, s.Answered+s.Failed > 0 }
		panels = append(panels, panel{"Checks sent to other regions in each second", r.Moved, sent, false})
	}
	return panels
}

func (p *panel) draw(c *canvas, top float64, x func(float64) float64, colours map[string]string) {
	values := []float64{1, 100}
	for _, row := range p.rows {
		for _, s := range row.Series {
			if value, ok := p.value(s); ok && value > 0 {
				values = append(values, value)
			}
		}
	}
	c.text(point{left, top + 4}, bold, p.title)
	const gap = 20
	high, low := top+16, top+panelHeight-gap
	scale, off, offLabel := decades(1, slices.Max(values), low-gap, high), low, "0"
	if p.latency {
		scale, off, offLabel = decades(slices.Min(values), slices.Max(values), low, high+gap), high, "failed"
	}
	c.levels(left, right, scale)
	c.level(left, right, off, grid, offLabel)
	if p.latency {
		c.line(dashed, point{left, scale.at(targetMillis)}, point{right, scale.at(targetMillis)})
	}
	for _, row := range p.rows {
		var points []point
		for i, s := range row.Series {
			y := off
			if value, ok := p.value(s); ok {
				y = scale.at(value)
			}
			points = append(points, point{x(float64(i) + 0.5), y})
		}
		c.line(`stroke="`+colours[row.Region]+`"`, points...)
	}
}
