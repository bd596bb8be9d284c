// Package browser tests the status page in Chromium, against a node on loopback. It skips without that program.
package browser
