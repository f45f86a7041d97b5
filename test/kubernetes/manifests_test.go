// Package kubernetes checks the manifests of packaging/kubernetes. It is a module of its own, so that the server does not
// depend on the Kubernetes API.
package kubernetes

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
)

// decodeManifests fails for an unknown, misspelled or duplicate field.
func decodeManifests[T runtime.Object](t *testing.T, name string) (objects []T) {
	text, err := os.ReadFile("../../packaging/kubernetes/" + name)
	if err != nil {
		t.Fatal(err)
	}
	scheme, builder := runtime.NewScheme(), runtime.NewSchemeBuilder(apps.AddToScheme, core.AddToScheme, policy.AddToScheme)
	if err := builder.AddToScheme(scheme); err != nil {
		t.Fatal(err)
	}
	decoder := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer()
	for document := range strings.SplitSeq(string(text), "\n---\n") {
		object, _, err := decoder.Decode([]byte(document), nil, nil)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		objects = append(objects, object.(T))
	}
	return objects
}

func TestSelectorsAndPortsMatchThePod(t *testing.T) {
	statefulSet := decodeManifests[*apps.StatefulSet](t, "statefulset.yaml")[0].Spec
	pod, container := statefulSet.Template, statefulSet.Template.Spec.Containers[0]
	selectors := []map[string]string{
		statefulSet.Selector.MatchLabels, pod.Spec.TopologySpreadConstraints[0].LabelSelector.MatchLabels,
		decodeManifests[*policy.PodDisruptionBudget](t, "disruption-budget.yaml")[0].Spec.Selector.MatchLabels,
	}
	portNames := []string{container.LivenessProbe.HTTPGet.Port.StrVal, container.ReadinessProbe.HTTPGet.Port.StrVal}
	for _, service := range decodeManifests[*core.Service](t, "services.yaml") {
		selectors = append(selectors, service.Spec.Selector)
		for _, port := range service.Spec.Ports {
			portNames = append(portNames, port.TargetPort.StrVal)
		}
	}
	for _, selector := range selectors {
		if len(selector) == 0 || !labels.SelectorFromSet(selector).Matches(labels.Set(pod.Labels)) {
			t.Errorf("the selector %v does not match the pod's labels %v", selector, pod.Labels)
		}
	}
	for _, name := range portNames {
		if !slices.ContainsFunc(container.Ports, func(port core.ContainerPort) bool { return port.Name == name }) {
			t.Errorf("the container has no port %q", name)
		}
	}
}

func TestBinaryAcceptsTheArguments(t *testing.T) {
	arguments := []string{"run", "./cmd/regionsql"}
	for _, argument := range decodeManifests[*apps.StatefulSet](t, "statefulset.yaml")[0].Spec.Template.Spec.Containers[0].Args {
		arguments = append(arguments, strings.ReplaceAll(argument, "$(CACHE_SIZE)", "4GiB"))
	}
	command := exec.CommandContext(t.Context(), "go", append(arguments, "--help")...)
	command.Dir = "../.."
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("%s: %v\n%s", command, err, output)
	}
}
