package main

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// size is one cluster's result.
type size struct {
	cores, checks float64
	label         string
}

func parseSize(text string) (s size, err error) {
	fields := append(strings.SplitN(text, "=", 3), "", "")
	s.label = fields[2]
	for i, value := range []*float64{&s.cores, &s.checks} {
		if *value, err = strconv.ParseFloat(fields[i], 64); err != nil || !(*value >= 1 && *value <= 1e12) {
			return s, fmt.Errorf("%q is not CORES=CHECKS[=LABEL], with numbers from 1 to a trillion", text)
		}
	}
	return s, nil
}

func drawCapacity(title string, args []string) (string, error) {
	var sizes []size
	var checks []float64
	for _, arg := range args {
		s, err := parseSize(arg)
		if err != nil {
			return "", err
		}
		sizes, checks = append(sizes, s), append(checks, s.checks)
	}
	slices.SortFunc(sizes, func(a, b size) int { return cmp.Compare(a.cores, b.cores) })
	first, last := sizes[0], sizes[len(sizes)-1]
	linear := func(s size) float64 { return first.checks * s.cores / first.cores }

	const right, top, bottom = 540, 40, 270
	xs := logScale{first.cores / 1.4, last.cores * 1.4, left, right}
	ys := decades(slices.Min(checks), max(slices.Max(checks), linear(last)), bottom, top)
	var c canvas
	c.text(point{left, 20}, bold, title)
	c.levels(left, right, ys)
	c.line(dashed, point{xs.at(first.cores), ys.at(first.checks)}, point{xs.at(last.cores), ys.at(linear(last))})
	var points []point
	for _, s := range sizes {
		p := point{xs.at(s.cores), ys.at(s.checks)}
		points = append(points, p)
		fmt.Fprintf(&c, "<circle cx=\"%.1f\" cy=\"%.0f\" r=\"4\" fill=\"%s\"/>\n", p.x, p.y, colour(0))
		c.text(point{p.x, p.y + 18}, middle, number(s.checks))
		for i, line := range []string{number(s.cores) + " cores", fmt.Sprintf("%.0f%% of linear", 100*s.checks/linear(s)), s.label} {
			c.text(point{p.x, bottom + 34 + 15*float64(i)}, middle, line)
		}
	}
	c.line(`stroke-width="2" stroke="`+colour(0)+`"`, points...)
	return c.picture(right+20, bottom+76), nil
}
