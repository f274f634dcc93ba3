package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/cdproto/fetch"
	"github.com/chromedp/chromedp"

	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	"github.com/qcommit/qcommit/internal/security"
)

// browser is a tab of a headless Chromium that resolves no host name.
type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(ctx context.Context, t *testing.T, executablePath string) browser {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(executablePath),
		chromedp.IgnoreCertErrors, chromedp.DisableGPU, chromedp.StartTimeout(testTimeout),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, stopBrowser := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	return browser{t, ctx}
}

// signIn answers the password prompt of url. Later prompts get no answer.
func (b browser) signIn(url, token string) {
	requireNoError(b.t, chromedp.Do(b.ctx, chromedp.EmulateViewport(1280, 900)))
	requireNoError(b.t, chromedp.Listen(b.ctx, func(event any) { go b.continueRequest(event, token) }))
	_, err := chromedp.Call(b.ctx, fetch.Enable, fetch.EnableParams{HandleAuthRequests: new(true)})
	requireNoError(b.t, err, chromedp.Do(b.ctx, chromedp.Navigate(url)))
	_, err = chromedp.Call(b.ctx, fetch.Disable, struct{}{})
	requireNoError(b.t, err)
}

// continueRequest ignores errors, which make the navigation fail.
func (b browser) continueRequest(event any, token string) {
	switch event := event.(type) {
	case *fetch.EventRequestPaused:
		_, _ = chromedp.Call(b.ctx, fetch.ContinueRequest, fetch.ContinueRequestParams{RequestID: event.RequestID})
	case *fetch.EventAuthRequired:
		answer := &fetch.AuthChallengeResponse{Response: "ProvideCredentials", Username: "operator", Password: token}
		_, _ = chromedp.Call(b.ctx, fetch.ContinueWithAuth,
			fetch.ContinueWithAuthParams{RequestID: event.RequestID, AuthChallengeResponse: answer})
	}
}

func (b browser) evaluateScript(expression string) string {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+expression+")"))
	requireNoError(b.t, err)
	return result
}

func (b browser) waitForCondition(expression string) {
	b.t.Helper()
	waitUntil(b.ctx, b.t, func() error {
		if isTrue, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](expression)); !isTrue {
			return errors.Join(fmt.Errorf("%s is false", expression), err)
		}
		return nil
	})
}

func (b browser) waitForText(text string) {
	b.t.Helper()
	b.waitForCondition(fmt.Sprintf("document.body.innerText.includes(%q)", text))
}

// saveScreenshot writes a file that go test keeps with -artifacts.
func (b browser) saveScreenshot(name string) {
	image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	requireNoError(b.t, err, os.WriteFile(filepath.Join(b.t.ArtifactDir(), name+".png"), image, 0o600))
}

func (b browser) checkLink(path, expectedText string) {
	b.evaluateScript(fmt.Sprintf(`document.querySelector('a[href="%s"]').click()`, path))
	b.waitForCondition(`location.pathname !== "/" && document.readyState === "complete"`)
	if text := b.evaluateScript("document.body.innerText"); !strings.Contains(text, expectedText) {
		b.t.Errorf("%s shows %.200q; expected %q", path, text, expectedText)
	}
	b.evaluateScript("history.back()")
	b.waitForText("Flush backlog")
}

func (b browser) waitForRefresh() {
	const shownTime = `document.querySelector("time").textContent`
	b.waitForCondition(fmt.Sprintf("%s !== %q", shownTime, b.evaluateScript(shownTime)))
}

func (b browser) checkRefreshKeepsSelection(selector string) {
	expected := b.evaluateScript(
		fmt.Sprintf("(getSelection().selectAllChildren(document.querySelector(%q)), getSelection())", selector))
	b.waitForRefresh()
	if actual := b.evaluateScript("getSelection()"); actual == "" || actual != expected {
		b.t.Errorf("the selection is %q after a refresh; expected %q", actual, expected)
	}
}

func (b browser) checkPhoneLayout() {
	requireNoError(b.t, chromedp.Do(b.ctx, chromedp.EmulateViewport(360, 640, chromedp.EmulateMobile)))
	b.saveScreenshot("phone")
	const clippedElements = `[...document.querySelectorAll("body *")]
		.filter(element => element.getBoundingClientRect().right > 360).map(element => element.tagName)`
	if names := b.evaluateScript(clippedElements); names != "" {
		b.t.Errorf("these elements exceed a width of 360 pixels: %.100s", names)
	}
	b.evaluateScript(`(scrollTo(0, 250), window.isSamePage = true)`)
	b.waitForRefresh()
	if b.evaluateScript("window.isSamePage && scrollY > 0") != "true" {
		b.t.Error("the refresh has reloaded the page or reset the scroll position")
	}
}

func TestStatusPageInBrowser(t *testing.T) {
	executablePath, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	t.Parallel()
	f := startCluster(t, devcluster.Options{IsSecure: true})
	f.runCommand("commit", "--endpoints", f.Nodes[0].GRPCAddress, "chat", "hello")
	token, err := os.ReadFile(filepath.Join(f.CredentialsDirectory, security.AdminTokenFileName))
	requireNoError(t, err)
	b := startBrowser(f.ctx, t, executablePath)
	b.signIn(f.GetStatusPageURL(), strings.TrimSpace(string(token)))
	b.waitForText("is healthy")
	b.saveScreenshot("desktop")

	f.Nodes[2].Kill()
	b.waitForText("node_unreachable")
	b.checkRefreshKeepsSelection("#node_unreachable")
	b.checkRefreshKeepsSelection("td code")
	b.saveScreenshot("problems")
	b.checkPhoneLayout()
	b.checkLink("/v1/status", "cluster_id")
	b.checkLink("/metrics", "qcommit_writes_total")

	requireNoError(t, chromedp.Do(b.ctx, chromedp.EmulateViewport(1280, 900)))
	requireNoError(t, syscall.Kill(f.Nodes[0].PID(), syscall.SIGSTOP))
	b.waitForText("status is unknown")
	b.waitForText("As of 2")
	b.saveScreenshot("hung-node")
	requireNoError(t, syscall.Kill(f.Nodes[0].PID(), syscall.SIGCONT))
	b.waitForText("has problems")
}
