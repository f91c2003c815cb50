package gateway

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/sys/browsertest"
)

// markupName stands for any text that an operator or a worker can choose.
const markupName = `<b id="injected">bold & "quoted"</b>, with a tail that is far too long for any column of a table in a window`

// ReadTimeline reports a steady cell in which the second stream misses deadlines.
func (c *fakeCell) ReadTimeline(_ context.Context, request *pb.ReadTimelineRequest) (*pb.TimelinePage, error) {
	page := &pb.TimelinePage{}
	for second := request.FromUnixS; second < request.ToUnixS; second++ {
		stage := &pb.StageInterval{Workers: 4, Queued: 7, Batches: 10, Items: 130, QueueUs: 130_000, RunUs: 650_000, BudgetUs: 1_300_000}
		page.Intervals = append(page.Intervals, &pb.Interval{UnixS: second, Stages: []*pb.StageInterval{stage, stage}, Streams: []*pb.StreamInterval{
			{Stream: 0, Accepted: 100, OnTime: &pb.RequestSums{Count: 100}, DeadlineUseCounts: []uint64{0, 100}},
			{Stream: 1, Accepted: 30, OnTime: &pb.RequestSums{Count: 20}, Late: &pb.RequestSums{Count: 10}, Refused: map[string]uint64{pb.CodeOverloaded: 10}},
		}})
	}
	page.Intervals[0].Events = []*pb.Event{
		{Kind: pb.EventKind_EVENT_KIND_DEPLOY, Message: "a worker joined, version " + markupName, Count: 3},
		{Kind: pb.EventKind_EVENT_KIND_CONFIG, Message: "stream team-b changed", Count: 1},
	}
	return page, nil
}

func TestOverviewShowsATeamOnlyItsOwnStreams(t *testing.T) {
	g := startCluster(t, 2).startGateway(Options{})
	g.send(http.MethodGet, "/v1/overview", "", "", nil).expect(t, 401, "")
	team := g.send(http.MethodGet, "/v1/overview", teamToken, "", nil).expect(t, 200, "").body
	if !strings.Contains(team, `"offered_rate":200,`) || strings.Contains(team, "team-b") || strings.Contains(team, pb.CodeOverloaded) {
		t.Errorf("a team's overview is %s, expected its own stream summed over both cells and no other", team)
	}
	if admin := g.send(http.MethodGet, "/v1/overview", adminToken, "", nil).body; !strings.Contains(admin, "stream team-b changed") {
		t.Errorf("an admin's overview is %s, expected every event", admin)
	}
}

// With -artifacts, the test keeps a screenshot.
func TestDashboardInABrowser(t *testing.T) {
	browser := browsertest.StartBrowser(t, clustertest.RequireProgram(t, "chromium"))
	cluster := startCluster(t, 1)
	cluster.cell.changeChain(func(chain *pb.Chain) { chain.Streams[1].Name, chain.Stages[0].Name = markupName, markupName })
	g := cluster.startGateway(Options{})
	signIn := func(token string) {
		require.NoError(t, chromedp.Do(browser, chromedp.SendKeys(chromedp.CSS("#token"), token), chromedp.Click(chromedp.CSS("#sign-in button"))))
	}
	expectText := func(selector, expected string) {
		t.Helper()
		require.NoError(t, chromedp.Do(browser, chromedp.WaitVisible(chromedp.CSS(selector))))
		text, err := chromedp.Run(browser, chromedp.Text(chromedp.CSS(selector)))
		require.NoError(t, err)
		if text = strings.Join(strings.Fields(text), " "); !strings.Contains(text, expected) {
			t.Errorf("%s reads %q, expected %q", selector, text, expected)
		}
	}

	require.NoError(t, chromedp.Do(browser, chromedp.Navigate(g.url)))
	signIn("wrong")
	expectText("#message", "unknown or revoked")
	signIn(adminToken)
	expectText("#streams", markupName+" 60,000 40 0 50.00% 100 0 100")
	expectText("#stages", markupName+" 4 0 0% 13.0 0% 7")
	expectText("#refusals", "overloaded 100")
	expectText("#events", markupName+" (×3)")
	expectText("#totals", "1 of 2")
	problems, err := chromedp.Run(browser, chromedp.Evaluate[[]string](`[
		...[...document.querySelectorAll("#injected")].map((element) => element.outerHTML),
		...[...document.querySelectorAll(".card")].filter((card) => card.scrollWidth > card.clientWidth).map((card) => card.innerText),
		...performance.getEntriesByType("resource").map((entry) => entry.name).filter((url) => !url.startsWith(location.origin))]`))
	if err != nil || len(problems) > 0 {
		t.Errorf("injected elements, overflowing cards and external resources: %v, %v", problems, err)
	}
	screenshot, err := chromedp.Run(browser, chromedp.FullScreenshot(100))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(t.ArtifactDir(), "dashboard.png"), screenshot, 0o600))

	cluster.cell.electLeader(-1)
	expectText("#message", "cell 0: ") // the cause differs if a read was under way
	require.NoError(t, chromedp.Do(browser, chromedp.Click(chromedp.CSS("#sign-out")), chromedp.WaitNotVisible(chromedp.CSS("#overview"))))
}
