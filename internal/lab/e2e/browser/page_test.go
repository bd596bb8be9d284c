package browser

import (
	"context"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/fetch"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/device"

	"quillhouse.example/pemba/internal/lab/testcluster"
)

// patience is generous, so that only a hang reaches it.
const patience = 5 * time.Minute

type phone struct {
	t   *testing.T
	ctx context.Context
	// prompts counts the times that it was asked for a password.
	prompts atomic.Int32
}

// newPhone starts a browser whose user first mistypes the key.
func newPhone(t *testing.T) *phone {
	program, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("it needs chromium")
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(program),
		chromedp.WSURLReadTimeout(patience), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	p := &phone{t: t, ctx: ctx}
	p.do(chromedp.Emulate(device.IPhoneSE))
	p.must(chromedp.Listen(ctx, func(event any) { go p.answer(event) }))
	_, err = chromedp.Call(ctx, fetch.Enable, fetch.EnableParams{HandleAuthRequests: new(true)})
	p.must(err)
	return p
}

// answer ignores errors, which mean that the request has gone.
func (p *phone) answer(event any) {
	switch e := event.(type) {
	case *fetch.EventRequestPaused:
		_, _ = chromedp.Call(p.ctx, fetch.ContinueRequest, fetch.ContinueRequestParams{RequestID: e.RequestID})
	case *fetch.EventAuthRequired:
		typed := &fetch.AuthChallengeResponse{Response: "ProvideCredentials", Username: "anyone", Password: testcluster.Key}
		if p.prompts.Add(1) == 1 {
			typed.Password = "mistyped"
		}
		_, _ = chromedp.Call(p.ctx, fetch.ContinueWithAuth, fetch.ContinueWithAuthParams{RequestID: e.RequestID, AuthChallengeResponse: typed})
	}
}

func (p *phone) must(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}

func (p *phone) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	p.must(chromedp.Do(p.ctx, steps...))
}

// await waits for a script's value to have some text.
func (p *phone) await(script, text string) {
	p.t.Helper()
	for last := ""; !strings.Contains(last, text); time.Sleep(50 * time.Millisecond) {
		got, err := chromedp.Run(p.ctx, chromedp.Evaluate[string]("String("+script+")"))
		if err != nil {
			p.t.Fatalf("%s is %q, and lacks %q: %v", script, last, text, err)
		}
		last = got
	}
}

func TestThePageWorksOnAPhoneThroughAnOutage(t *testing.T) {
	p := newPhone(t)
	cluster := testcluster.Start(t, testcluster.Options{Loopback: true})
	node := cluster.Nodes[0]
	node.Client().MustWriteSchema("definition user {} definition doc { relation viewer: user }")
	node.Client().MustWrite(testcluster.Touch("doc:plan#viewer@user:ana"))

	p.do(chromedp.Navigate("http://" + node.API + "/"))
	p.await("problems.innerText", "Nothing is wrong")
	p.await("document.documentElement.scrollWidth <= screen.width", "true")
	p.await(`[...document.querySelectorAll("input:not([type])")].map((input) => input.autocapitalize)`, "none,none,none,none")

	p.do(chromedp.SendKeys(chromedp.CSS("[name=resource]"), "doc:plan"), chromedp.SendKeys(chromedp.CSS("[name=permission]"), "viewer"),
		chromedp.SendKeys(chromedp.CSS("[name=subject]"), "user:ana"))
	// A starved node may refuse, and its user then asks again.
	p.await(`(explanation.querySelector(".bad") || !explanation.innerText) && explain.requestSubmit() || explanation.innerText`, "doc:plan#viewer@user:ana")
	if got := p.prompts.Load(); got != 2 {
		t.Errorf("the password was asked for %d times, want twice", got)
	}

	node.Stop()
	p.await("problems.innerText", "cannot be reached")
	node.Start()
	p.await("problems.innerText", "Nothing is wrong")
	p.await(`charts.firstChild.querySelectorAll("polyline").length > 1`, "true")
}
