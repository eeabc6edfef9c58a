"""Compiles LLVM IR to machine code. Importing this module loads LLVM."""

from llvmlite import binding as llvm

from tasuki.emulator.engine.jit.linking import link


def compile_function(ir: str, processor: str | None = None) -> bytes:
    """Returns the code of the one function in `ir`, by default for this processor. It starts at byte 0."""
    llvm.initialize_native_target()
    llvm.initialize_native_asmprinter()
    target = llvm.Target.from_default_triple().create_target_machine(
        cpu=processor or llvm.get_host_cpu_name(),
        features="" if processor else llvm.get_host_cpu_features().flatten(),
        opt=1,
        reloc="pic",
        codemodel="small",
    )
    module = llvm.parse_assembly(ir)
    module.triple, module.data_layout = target.triple, str(target.target_data)
    module.verify()
    _optimise(module, target)
    return link(target.emit_object(module))


def _optimise(module: llvm.ModuleRef, target: llvm.TargetMachine) -> None:
    """Runs the few passes that pay. The standard pipeline takes longer."""
    passes = llvm.create_new_module_pass_manager()
    passes.add_simplify_cfg_pass()
    passes.add_sroa_pass()
    passes.add_sccp_pass()
    passes.add_instruction_combine_pass()
    passes.add_simplify_cfg_pass()
    passes.add_aggressive_dce_pass()
    passes.run(module, llvm.create_pass_builder(target, llvm.create_pipeline_tuning_options()))
