//! The shipped manifests, read as the types of Kubernetes's API.

use std::collections::BTreeMap;

use k8s_openapi::api::apps::v1::{Deployment, StatefulSet};
use k8s_openapi::api::batch::v1::Job;
use k8s_openapi::api::core::v1::{PersistentVolumeClaim, PodTemplateSpec, Service};
use k8s_openapi::api::policy::v1::PodDisruptionBudget;
use k8s_openapi::apimachinery::pkg::util::intstr::IntOrString;
use k8s_openapi::{Metadata, Resource, apimachinery::pkg::apis::meta::v1::ObjectMeta};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;

pub(super) fn read(name: &str) -> String {
    std::fs::read_to_string(format!("{}/../../deploy/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

pub(super) fn kustomization() -> Value {
    serde_saphyr::from_str(&read("kubernetes/kustomization.yaml")).unwrap()
}

/// With the example, which the kustomization leaves out.
fn documents() -> Vec<Value> {
    let listed: Vec<String> = serde_json::from_value(kustomization()["resources"].take()).unwrap();
    let files = listed.into_iter().chain(["service.yaml".into()]);
    let parse = |file| serde_saphyr::from_multiple(&read(&format!("kubernetes/{file}"))).unwrap();
    files.flat_map(parse).collect()
}

/// The library drops a field that it does not know, and fills in a required one that is missing.
/// Either shows once the object is written out again.
fn strictly<Kind: Serialize + DeserializeOwned>(document: &Value) -> Result<Kind, String> {
    let object: Kind = serde_json::from_value(document.clone()).map_err(|it| it.to_string())?;
    let again = serde_json::to_value(&object).unwrap();
    if again == *document { Ok(object) } else { Err(format!("{document}\nis read as\n{again}")) }
}

/// Every object of one kind, by its name.
pub(super) fn all<Kind>() -> BTreeMap<String, Kind>
where
    Kind: Resource + Metadata<Ty = ObjectMeta> + Serialize + DeserializeOwned,
{
    let documents = documents().into_iter().filter(|it| it["kind"] == Kind::KIND);
    let objects = documents.map(|it| strictly::<Kind>(&it).unwrap_or_else(|why| panic!("{why}")));
    objects.map(|it| (it.metadata().name.clone().unwrap(), it)).collect()
}

/// The pods of each workload, by the workload's name.
pub(super) fn templates() -> BTreeMap<String, PodTemplateSpec> {
    let sets = all::<StatefulSet>().into_iter().map(|(name, it)| (name, it.spec.unwrap().template));
    let jobs = all::<Job>().into_iter().map(|(name, it)| (name, it.spec.unwrap().template));
    let others = all::<Deployment>().into_iter().map(|(key, it)| (key, it.spec.unwrap().template));
    sets.chain(jobs).chain(others).collect()
}

#[test]
fn every_manifest_matches_the_schema_and_selects_its_own_pods() {
    let (templates, services) = (templates(), all::<Service>());
    let (budgets, claims) = (all::<PodDisruptionBudget>(), all::<PersistentVolumeClaim>());
    assert_eq!(templates.len() + services.len() + budgets.len() + claims.len(), documents().len());
    let labels = |name: &str| templates[name].metadata.clone().unwrap().labels;
    for (name, service) in services {
        let (spec, pod) = (service.spec.unwrap(), templates[&name].spec.clone().unwrap());
        assert_eq!(spec.selector, labels(&name));
        for port in spec.ports.unwrap() {
            let target = port.target_port.unwrap_or(IntOrString::Int(port.port));
            super::pods::port_number(&pod.containers[0], &target);
        }
    }
    for (name, budget) in budgets {
        assert_eq!(budget.spec.unwrap().selector.unwrap().match_labels, labels(&name));
    }
    for (name, deployment) in all::<Deployment>() {
        assert_eq!(deployment.spec.unwrap().selector.match_labels, labels(&name));
    }
    let set = all::<StatefulSet>()["oncue"].spec.clone().unwrap();
    assert_eq!(set.selector.match_labels, labels("oncue"));
}

#[test]
fn a_misspelt_or_missing_field_is_noticed() {
    let set = documents().into_iter().find(|it| it["kind"] == "StatefulSet").unwrap().to_string();
    for (right, wrong) in [("livenessProbe", "livenesProbe"), (r#""maxSkew":1,"#, "")] {
        let changed = serde_json::from_str(&set.replace(right, wrong)).unwrap();
        assert!(strictly::<StatefulSet>(&changed).is_err(), "{right}");
    }
}
