//! Each process adds its spans to one file. In production an OTLP exporter takes this one's place.

use std::fs::File;
use std::io::Write;
use std::time::Duration;

use anyhow::Result;
use opentelemetry_sdk::error::{OTelSdkError, OTelSdkResult};
use opentelemetry_sdk::trace::{
    BatchConfigBuilder, BatchSpanProcessor, SdkTracerProvider, SpanData, SpanExporter,
};

use crate::place::{Place, SPANS_FILE};

/// Records this process's part of each page that the frontend samples.
pub(crate) fn record(place: &Place) -> Result<SdkTracerProvider> {
    let file = File::options().create(true).append(true).open(place.folder.join(SPANS_FILE))?;
    let often = BatchConfigBuilder::default().with_scheduled_delay(Duration::from_millis(100));
    let batches = BatchSpanProcessor::builder(Lines(file)).with_batch_config(often.build());
    let provider = SdkTracerProvider::builder().with_span_processor(batches.build()).build();
    oncue_operate::record_spans(&provider)?;
    Ok(provider)
}

/// A line has a span's ID, its parent's, its kind and its name.
#[derive(Debug)]
struct Lines(File);

impl SpanExporter for Lines {
    async fn export(&self, spans: Vec<SpanData>) -> OTelSdkResult {
        let line = |SpanData { span_context, parent_span_id, span_kind, name, .. }| {
            format!("{} {parent_span_id} {span_kind:?} {name}\n", span_context.span_id())
        };
        let written =
            (&self.0).write_all(String::from_iter(spans.into_iter().map(line)).as_bytes());
        written.map_err(|error| OTelSdkError::InternalFailure(error.to_string()))
    }
}
