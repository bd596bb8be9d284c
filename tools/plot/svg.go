package main

import (
	"fmt"
	"html"
	"math"
	"strconv"
	"strings"
)

const (
	grid   = `stroke="#ddd"`
	dashed = `stroke="#777" stroke-dasharray="4"`
	bold   = `font-weight="bold"`
	middle = `text-anchor="middle"`
	end    = `text-anchor="end"`
)

// colour is from Okabe and Ito's palette, which people with colour blindness can tell apart.
func colour(i int) string {
	palette := []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000"}
	return palette[i%len(palette)]
}

type point struct{ x, y float64 }

// canvas collects the elements of a picture.
type canvas struct{ strings.Builder }

func (c *canvas) text(at point, style, text string) {
	fmt.Fprintf(c, "<text x=\"%.0f\" y=\"%.0f\" %s>%s</text>\n", at.x, at.y, style, html.EscapeString(text))
}

func (c *canvas) line(style string, points ...point) {
	fmt.Fprintf(c, `<polyline fill="none" %s points="`, style)
	for _, p := range points {
		fmt.Fprintf(c, "%.1f,%.0f ", p.x, p.y)
	}
	c.WriteString("\"/>\n")
}

// level draws a labelled horizontal line.
func (c *canvas) level(left, right, y float64, style, label string) {
	c.line(style, point{left, y}, point{right, y})
	c.text(point{left - 6, y + 4}, end, label)
}

func (c *canvas) picture(width, height float64) string {
	return fmt.Sprintf(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %.0f %.0f" font-family="sans-serif" font-size="12">`+
		"<rect width=\"100%%\" height=\"100%%\" fill=\"white\"/>\n%s</svg>\n", width, height, c)
}

// logScale maps values from least to most onto the coordinates from first to last.
type logScale struct{ least, most, first, last float64 }

// decades returns a scale between the powers of ten that enclose the values.
func decades(least, most, first, last float64) logScale {
	low := math.Floor(math.Log10(least))
	return logScale{math.Pow(10, low), math.Pow(10, max(low+1, math.Ceil(math.Log10(most)))), first, last}
}

func (s logScale) at(value float64) float64 {
	return s.first + (s.last-s.first)*math.Log(max(value, s.least)/s.least)/math.Log(s.most/s.least)
}

// levels draws a line at each power of ten of a vertical scale.
func (c *canvas) levels(left, right float64, s logScale) {
	for value := s.least; value < s.most*1.01; value *= 10 {
		c.level(left, right, s.at(value), grid, number(value))
	}
}

// number writes a value with commas between its thousands.
func number(value float64) string {
	if value < 1000 {
		return strconv.FormatFloat(value, 'g', 4, 64)
	}
	n := int64(math.Round(value))
	return fmt.Sprintf("%s,%03d", number(float64(n/1000)), n%1000)
}
