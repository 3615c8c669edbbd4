import os

# Otherwise LiteLLM downloads tables, and the Agents SDK uploads traces to OpenAI.
os.environ["LITELLM_LOCAL_MODEL_COST_MAP"] = "True"
os.environ["LITELLM_LOCAL_ANTHROPIC_BETA_HEADERS"] = "True"
os.environ["OPENAI_AGENTS_DISABLE_TRACING"] = "true"
