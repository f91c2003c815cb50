//go:build !linux

package main

import "net"

// Only Linux has TCP_QUICKACK and TCP_CONGESTION.

func disableQuickAck(net.Conn) {}

func setCongestionControl(net.Conn, string) {}
