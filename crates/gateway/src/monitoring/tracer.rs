//! Starts the trace of a request, and exports spans over OTLP. See `journal/usage-and-traces.md`.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Context as _;
use http::HeaderMap;
use kvfleet_config::GatewayConfig;
use opentelemetry::propagation::TextMapPropagator;
use opentelemetry::trace::{Span as _, SpanKind, TraceContextExt, Tracer as _, TracerProvider};
use opentelemetry::{Context, KeyValue};
use opentelemetry_http::HeaderExtractor;
use opentelemetry_otlp::{SpanExporter, WithExportConfig};
use opentelemetry_sdk::Resource;
use opentelemetry_sdk::propagation::TraceContextPropagator;
use opentelemetry_sdk::resource::EnvResourceDetector;
use opentelemetry_sdk::trace::{Sampler, SdkTracer, SdkTracerProvider, Span};

/// How long a gateway that exits waits for the collector.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// Ended spans wait in the bounded queue of an export thread, so a dead collector delays no request.
pub(crate) struct Tracer {
    provider: SdkTracerProvider,
    tracer: Arc<SdkTracer>,
}

impl Tracer {
    pub fn start(config: &GatewayConfig, gateway_name: &str) -> anyhow::Result<Option<Self>> {
        let Some(endpoint) = &config.trace_endpoint else {
            return Ok(None);
        };
        let exporter = (SpanExporter::builder().with_http())
            .with_endpoint(format!("{}/v1/traces", endpoint.trim_end_matches('/')))
            .build()
            .context("cannot export to gateway.trace_endpoint")?;
        // Later attributes replace earlier ones, so OTEL_RESOURCE_ATTRIBUTES can set the service's name.
        let resource = Resource::builder()
            .with_service_name("kvfleet")
            .with_detector(Box::new(EnvResourceDetector::new()))
            .with_attribute(KeyValue::new(
                "service.instance.id",
                gateway_name.to_owned(),
            ));
        let root_sampler = Sampler::TraceIdRatioBased(config.trace_sample_ratio);
        let provider = SdkTracerProvider::builder()
            .with_sampler(Sampler::ParentBased(root_sampler.into()))
            .with_resource(resource.build())
            .with_batch_exporter(exporter)
            .build();
        let tracer = provider.tracer("kvfleet").into();
        Ok(Some(Self { provider, tracer }))
    }

    /// Returns `None` unless the request is sampled. An invalid `traceparent` starts a new trace.
    pub fn start_request(
        &self,
        name: &'static str,
        headers: &HeaderMap,
    ) -> Option<(Span, SpanParent)> {
        let caller = TraceContextPropagator::new().extract(&HeaderExtractor(headers));
        let builder = self.tracer.span_builder(name).with_kind(SpanKind::Server);
        let span = builder.start_with_context(&*self.tracer, &caller);
        let parent = span.is_recording().then(|| SpanParent {
            tracer: self.tracer.clone(),
            context: Context::new().with_remote_span_context(span.span_context().clone()),
        })?;
        Some((span, parent))
    }

    /// Blocks for at most [`CLOSE_TIMEOUT`].
    pub fn close(&self) {
        _ = self.provider.shutdown_with_timeout(CLOSE_TIMEOUT);
    }
}

/// Creates the children of a sampled request's span. Dropping a span ends it.
#[derive(Clone)]
pub(crate) struct SpanParent {
    tracer: Arc<SdkTracer>,
    context: Context,
}

impl SpanParent {
    pub fn start_span(
        &self,
        name: &'static str,
        started_at: Instant,
        attributes: impl IntoIterator<Item = KeyValue>,
    ) -> Span {
        (self.tracer.span_builder(name))
            .with_start_time(SystemTime::now() - started_at.elapsed())
            .with_attributes(attributes)
            .start_with_context(&*self.tracer, &self.context)
    }
}
