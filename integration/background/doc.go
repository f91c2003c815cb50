// Package background tests streams of the class background on real clusters.
package background
