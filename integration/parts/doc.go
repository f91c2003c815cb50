// Package parts tests split requests on real clusters.
package parts
