// Package browsertest starts headless Chromium for the tests of pages.
package browsertest

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// timeout bounds a browser's life, so that a wait for an absent element fails its test.
// All scenarios of a page share it, and they take minutes on a busy machine.
const timeout = 8 * time.Minute

// StartBrowser returns the context of a new browser, which ends with the test.
// executable is the path of Chromium.
func StartBrowser(tb testing.TB, executable string) context.Context {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(executable), chromedp.WSURLReadTimeout(timeout),
		chromedp.DisableGPU, chromedp.WindowSize(1400, 900), chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // Chromium's sandbox refuses to run as root
	}
	ctx, cancel := context.WithTimeout(tb.Context(), timeout)
	tb.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, options...)
	tb.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	tb.Cleanup(cancel)
	return ctx
}
