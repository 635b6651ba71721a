package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/testkit/program"
)

const deployDir = "../../deploy/"

// dashboardQueries has Grafana's variables filled in.
func dashboardQueries(t *testing.T) (queries []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	must(t, json.Unmarshal([]byte(read(t, deployDir+"dashboard.json")), &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	if len(queries) == 0 {
		t.Fatal("the dashboard has no queries")
	}
	return queries
}

func TestPromtoolAcceptsTheRulesAndTheDashboard(t *testing.T) {
	program.Need(t, "promtool", "which comes with Prometheus")
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for i, query := range dashboardQueries(t) {
		rules += fmt.Sprintf("  - {record: query%d, expr: %q}\n", i, query)
	}
	asRules := filepath.Join(t.TempDir(), "dashboard.yml")
	must(t, os.WriteFile(asRules, []byte(rules), 0o600))
	for _, args := range [][]string{{"check", "config", deployDir + "prometheus.yml"}, {"test", "rules", deployDir + "alerts_test.yml", deployDir + "bridge-alerts_test.yml"}, {"check", "rules", asRules}} {
		if out, err := exec.Command("promtool", args...).CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", args, err, out)
		}
	}
}

func TestEveryAlertHasATestAndInstructions(t *testing.T) {
	list := func(pattern, path string) (names []string) {
		for _, m := range regexp.MustCompile(pattern).FindAllStringSubmatch(read(t, path), -1) {
			names = append(names, m[1])
		}
		return slices.Compact(slices.Sorted(slices.Values(names)))
	}
	for prefix, file := range map[string]string{"Halyard": "alerts", "Bridge": "bridge-alerts"} {
		alerts := list(`- alert: (\w+)`, deployDir+file+".yml")
		require.NotEmpty(t, alerts)
		require.Equal(t, alerts, list(`alertname(?:: |=")(\w+)`, deployDir+file+"_test.yml"), "tested")
		require.Equal(t, alerts, list("(?m)^\\| `("+prefix+"\\w+)` \\|", guideDir+"monitoring.md"), "explained")
	}
}

// issue writes a self-signed certificate for loopback into a home folder.
func issue(t *testing.T, home string, life time.Duration) *x509.Certificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(life), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	must(t, err)
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(home, "tls.crt"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600))
	must(t, os.WriteFile(filepath.Join(home, "tls.key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600))
	parsed, err := x509.ParseCertificate(certificate)
	must(t, err)
	return parsed
}

// get returns the status and the body, or an error's text, trusting only that certificate.
func get(url string, trusted *x509.Certificate) string {
	roots := x509.NewCertPool()
	roots.AddCert(trusted)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	response, err := (&http.Client{Transport: transport, Timeout: patience}).Get(url)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // what came is shown
	return fmt.Sprintf("%s %d %s", response.Proto, response.StatusCode, body)
}

// One validator, as it would be deployed: with TLS, JSON logs and a Prometheus.
func TestADeployedValidator(t *testing.T) {
	u := newUser(t, portsEach)
	dir := filepath.Join(u.home, "net")
	u.run("keys new alice")
	u.run("init --dir %s --hosts 127.0.0.1 --port %d --prices %s --fund %s=10000", dir, u.apiPort, steadyPrices(t), u.run("keys show alice"))
	home := config.HomeOf(dir, 0)
	settings, err := config.ReadConfig(home)
	must(t, err)
	settings.LogFormat, settings.API.TLSCertificate, settings.API.TLSKey = "json", "tls.crt", "tls.key"
	must(t, config.WriteConfig(home, settings))
	u.fails("check --home "+home, "bad_config: api.tls_certificate")
	u.fails("node --home "+home, "bad_config: api.tls_certificate")
	u.fails("status --home "+home, "not_ready: the validator is not running")

	first := issue(t, home, time.Hour)
	validator := u.command("node --home " + home)
	stop := u.spawn(validator)
	u.run("status --home %s --wait ready --timeout %v", home, patience)
	u.isNotTakenForAnother(settings.Listen.Admin, "")
	u.isNotTakenForAnother(settings.Listen.Admin, "--chain-id "+chainOf(t, home))
	public, admin := "https://"+settings.Listen.API, "http://"+settings.Listen.Admin
	for url, want := range map[string]string{
		public + "/readyz": "HTTP/2.0 200 ready", public + "/healthz": "HTTP/2.0 200 alive", admin + "/readyz": "HTTP/1.1 200 ready",
		"http://" + settings.Listen.API + "/readyz": "HTTP/1.0 400",
	} {
		if got := get(url, first); !strings.HasPrefix(got, want) {
			t.Errorf("%s gives %q, want %q", url, got, want)
		}
	}
	if strings.Contains(get(public+"/metrics", first), "halyard_height") {
		t.Error("the public port serves metrics")
	}
	order := u.command(fmt.Sprintf("order buy 0.01 BTC --price 64000 --network %s --via %s", dir, public))
	order.Env = append(order.Env, "SSL_CERT_FILE="+filepath.Join(home, "tls.crt"))
	if out, err := order.CombinedOutput(); err != nil && runtime.GOOS == "linux" { // macOS ignores the variable
		t.Errorf("an order over TLS: %v: %s", err, out)
	}

	u.awaitStatus(home, "its prices", func(r *health.Report) bool { return r.Prices != nil })
	metrics := get(admin+"/metrics", first)
	named := read(t, deployDir+"dashboard.json") + read(t, deployDir+"alerts.yml")
	for _, name := range regexp.MustCompile(`\b(halyard|process|go)_\w+`).FindAllString(named, -1) {
		exported := metrics
		if strings.HasPrefix(name, "halyard_observer_") {
			exported = observersMetrics()
		} else if strings.HasPrefix(name, "halyard_bridge_") {
			continue // lab/crossing holds these against a running program
		}
		if !strings.Contains(exported, "\n"+name+" ") && !strings.Contains(exported, "\n"+name+"{") {
			t.Errorf("deploy/ names %s, which is not exported", name)
		}
	}
	for _, line := range []string{"halyard_voting 1", "halyard_witnessing 1", `halyard_api_envelopes_total{verdict="overloaded"} 0`, `halyard_api_envelopes_total{verdict="placements_shed"} 0`} {
		if !strings.Contains(metrics, "\n"+line+"\n") {
			t.Errorf("the metrics lack %q", line)
		}
	}

	must(t, os.WriteFile(filepath.Join(home, "tls.key"), []byte("half written"), 0o600))
	time.Sleep(3 * time.Second) // longer than it goes without reading the files
	if got := get(public+"/healthz", first); !strings.Contains(got, "200 alive") {
		t.Errorf("with a broken key file: %s", got)
	}
	second := issue(t, home, 2*time.Hour)
	must(t, validator.Process.Signal(syscall.SIGHUP)) // as hooks that renew a certificate do
	u.await("the new certificate", func() bool { return strings.Contains(get(public+"/healthz", second), "200 alive") })
	u.awaitStatus(home, "its expiry", func(r *health.Report) bool { return r.Machine.CertificateExpires.Equal(second.NotAfter) })

	log, err := stop(syscall.SIGTERM)
	if err != nil || !strings.HasSuffix(log, `"msg":"stopped"}`+"\n") || strings.Contains(log, `"ERROR"`) {
		t.Errorf("it did not stop cleanly: %v", err)
	}
	for line := range strings.Lines(log) {
		if !json.Valid([]byte(line)) {
			t.Errorf("this is not JSON: %s", line)
		}
	}
}

func observersMetrics() string {
	w := httptest.NewRecorder()
	report := func() health.Report { return health.Report{Observer: new(health.Observer)} }
	health.Handler(report, http.NotFoundHandler()).ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	return w.Body.String()
}

// isNotTakenForAnother makes a home that names the admin port of a running validator, and asks for that home's status.
func (u *user) isNotTakenForAnother(admin, initFlags string) {
	dir := filepath.Join(u.t.TempDir(), "net")
	u.run("init --dir %s --hosts 127.0.0.1 %s", dir, initFlags)
	home := config.HomeOf(dir, 0)
	settings, err := config.ReadConfig(home)
	must(u.t, err)
	settings.Listen.Admin = admin
	must(u.t, config.WriteConfig(home, settings))
	u.fails("status --home "+home, "not_ready: the validator is not running, or does not answer at listen.admin: another node answers")
	u.fails("recover --home "+home, "not_ready: another node answers") // Bug 2724
}

func chainOf(t *testing.T, home string) string {
	g, err := config.ReadGenesis(filepath.Join(home, config.GenesisFile))
	must(t, err)
	return g.ChainID
}
